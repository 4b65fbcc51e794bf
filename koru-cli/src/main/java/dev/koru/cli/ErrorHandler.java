package dev.koru.cli;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorResponse;
import dev.koru.api.Validation;
import dev.koru.api.json.MappingErrors;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into a message and an exit code. The stack trace is printed only if KORU_DEBUG is set. */
final class ErrorHandler implements IExecutionExceptionHandler, IParameterExceptionHandler {
    private static final Set<Class<?>> DESCRIBED_TYPES =
            Set.of(Instant.class, URI.class, Integer.class, Long.class, Double.class);

    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine commandLine = exception.getCommandLine();
        printError(commandLine, List.of(arguments), ApiException.invalid(describeParseError(exception)));
        if (!commandLine.getSubcommands().isEmpty()) {
            commandLine.usage(commandLine.getErr());
        } else if (!UnmatchedArgumentException.printSuggestions(exception, commandLine.getErr())) {
            commandLine.getErr().println("See '" + commandLine.getCommandSpec().qualifiedName() + " --help'.");
        }
        return ExitCodes.INVALID_INPUT;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine commandLine, ParseResult parseResult) {
        ApiException error = ApiException.classifyFailure(exception);
        printError(commandLine, parseResult.originalArgs(), error);
        if (System.getenv("KORU_DEBUG") != null) {
            exception.printStackTrace(commandLine.getErr());
        }
        return error.code().getExitCode();
    }

    /** The parser's message for a value that it cannot convert names Java classes. */
    private static String describeParseError(ParameterException exception) {
        if (exception.getCause() != null && exception.getArgSpec() instanceof OptionSpec option) {
            Class<?> type = option.auxiliaryTypes()[0];
            if (type.isEnum() || type.isPrimitive() || DESCRIBED_TYPES.contains(type)) {
                return option.longestName() + ": expected " + MappingErrors.describeType(type) + ", but found "
                        + Validation.quote(String.valueOf(exception.getValue()));
            }
        }
        return String.valueOf(exception.getMessage());
    }

    private static void printError(CommandLine commandLine, List<String> arguments, ApiException error) {
        commandLine.getErr().println("error: " + error.getMessage());
        if (arguments.contains("--json") || arguments.contains("--json=true")) {
            commandLine.getOut().println(OutputOptions.formatJson(ErrorResponse.of(error)));
        }
    }
}
