<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.koru</groupId>
    <artifactId>koru</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>koru-gate</artifactId>
  <description>Sequential tests and canary selection</description>

  <dependencies>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-count</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
