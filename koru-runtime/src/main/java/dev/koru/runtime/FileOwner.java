package dev.koru.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.GroupPrincipal;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.stream.Stream;

/** The user and group of a directory. A process that runs as that user cannot write the files that root creates there. */
public record FileOwner(UserPrincipal user, GroupPrincipal group) {
    private static final String ROOT_NAME = "root";

    /** Returns the owner of {@code directory}, or of its nearest existing ancestor. */
    public static FileOwner readOwner(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.exists(directory)) {
            return readOwner(parent);
        }
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class);
        return new FileOwner(attributes.owner(), attributes.group());
    }

    /** If this process runs as root, gives root's files in {@code directory} to this owner. */
    public void adoptFilesOfRoot(Path directory) throws IOException {
        if (!ROOT_NAME.equals(System.getProperty("user.name")) || user.getName().equals(ROOT_NAME)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
            for (Path path : paths.toList()) {
                PosixFileAttributeView view =
                        Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
                if (view.getOwner().getName().equals(ROOT_NAME)) {
                    view.setGroup(group);
                    view.setOwner(user);
                }
            }
        }
    }
}
