package dev.koru.cli.access;

import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.LoginSession;
import dev.koru.cli.common.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code koru logout}. */
@Command(name = "logout", description = "Delete the tokens that 'koru login' has stored.")
public final class LogoutCommand implements Callable<Integer> {
    @Mixin
    OutputOptions output;

    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Override
    public Integer call() throws IOException {
        boolean deleted = Files.deleteIfExists(LoginSession.getFile(clusterDirectory.getDirectory()));
        output.printResult(Map.of("deleted", deleted), result -> deleted ? "Signed out" : "Not signed in");
        return 0;
    }
}
