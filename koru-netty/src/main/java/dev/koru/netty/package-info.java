/** The production runtime: Netty event loops, mutual TLS 1.3 and the local file system. */
package dev.koru.netty;
