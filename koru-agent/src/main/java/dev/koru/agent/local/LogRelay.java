package dev.koru.agent.local;

import java.io.File;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process between the hooks and the agent's standard error, whose reader can stall. Confined to one thread. */
final class LogRelay {
    private @Nullable Process process;

    /** Returns the relay's input. Starts the relay first, unless it is running. */
    ProcessBuilder.Redirect openInput() throws IOException {
        if (process == null || !process.isAlive()) {
            process = new ProcessBuilder(
                            BashScripts.createCommand("koru-log-relay", List.of("log-relay.sh"), List.of()))
                    .directory(new File("/"))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        }
        return ProcessBuilder.Redirect.appendTo(new File("/proc/" + process.pid() + "/fd/0"));
    }
}
