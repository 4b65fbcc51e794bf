package dev.koru.cli.summary;

import dev.koru.api.Validation;
import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.security.Credentials;
import dev.koru.security.PageSignatures;
import dev.koru.security.Pem;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru rollout verify-report} command. It needs no running cluster. */
@Command(
        name = "verify-report",
        description = "Check the signature of a rollout's report. Exits with 1 unless it is valid.")
public final class VerifyReportCommand implements Callable<Integer> {
    private static final long MAX_FILE_BYTES = 256L << 20;

    @Parameters(paramLabel = "FILE", description = "A file from 'koru rollout report'.")
    Path file;

    @Option(
            names = "--public-key",
            paramLabel = "FILE",
            description =
                    "PEM public key or certificate of the signer (default: the cluster directory's operator root).")
    @Nullable
    Path publicKeyFile;

    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    record Verification(boolean valid, String message) {}

    @Override
    public Integer call() throws IOException {
        Validation.require(Files.size(file) <= MAX_FILE_BYTES, file + " exceeds " + MAX_FILE_BYTES + " bytes");
        Verification result = verifyPage(Files.readAllBytes(file));
        output.printResult(result, verification -> file + " " + verification.message());
        return result.valid() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    private Verification verifyPage(byte[] page) throws IOException {
        if (publicKeyFile != null) {
            String text = Files.readString(publicKeyFile);
            PublicKey key = text.contains("BEGIN CERTIFICATE")
                    ? Pem.parseCertificate(text).getPublicKey()
                    : Pem.parsePublicKey(text);
            return describeResult(PageSignatures.isSignedBy(page, key), "the key in " + publicKeyFile);
        }
        TrustRoots roots = TrustRoots.load(Credentials.getOperatorDirectory(clusterDirectory.getDirectory()));
        return isSignedByAny(page, roots.listRetired(RootRole.OPERATOR))
                ? new Verification(
                        false,
                        "is signed with a retired operator key. If that key did not leak, pass its certificate as --public-key.")
                : describeResult(isSignedByAny(page, roots.listTrusted(RootRole.OPERATOR)), "the operator key");
    }

    private static boolean isSignedByAny(byte[] page, List<X509Certificate> roots) {
        return roots.stream().anyMatch(root -> PageSignatures.isSignedBy(page, root.getPublicKey()));
    }

    private static Verification describeResult(boolean isValid, String keyName) {
        return new Verification(
                isValid,
                isValid
                        ? "is unchanged since it was signed with " + keyName + "."
                        : "has been changed, or was not signed with " + keyName + ".");
    }
}
