package dev.koru.agent.daemon;

import dev.koru.agent.local.AttachmentMarker;
import dev.koru.agent.local.ControlProcesses;
import dev.koru.agent.local.FingerprintChecker;
import dev.koru.agent.local.HookControlProcess;
import dev.koru.agent.local.HookRunner;
import dev.koru.agent.local.Hooks;
import dev.koru.agent.local.LeaseWatchdog;
import dev.koru.agent.local.LocalControlProcess;
import dev.koru.agent.local.ModelChecker;
import dev.koru.agent.local.SocketControlProcess;
import dev.koru.agent.model.ModelDirectory;
import dev.koru.agent.model.ModelFingerprints;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the control process of each component. {@code installedModels} takes a component's wire name. */
record ControlProcessFactory(
        AgentDirectory directory,
        DaemonConfig config,
        Environment environment,
        EventLoop eventLoop,
        ModelDirectory models,
        ModelFingerprints fingerprints,
        Function<String, InstalledModel> installedModels) {
    private static final Logger LOG = LoggerFactory.getLogger(ControlProcessFactory.class);

    /** It blocks to look for what the previous agent left running, which concerns only {@code initialComponents}. */
    ControlProcesses createProcesses(Collection<String> initialComponents) {
        Executor markerWorker = environment.createWorker("attachment");
        Map<String, LocalControlProcess> processes = new HashMap<>();
        initialComponents.forEach(component -> processes.put(component, createProcess(component, markerWorker, true)));
        return new ControlProcesses(processes, component -> createProcess(component, markerWorker, false));
    }

    private LocalControlProcess createProcess(String component, Executor markerWorker, boolean readsMarker) {
        Hooks hooks = config.resolveHooks(component);
        HookRunner hookRunner =
                new HookRunner(eventLoop, component, hooks, directory.root(), directory.getModelDirectory());
        ModelChecker checker = createChecker(installedModels.apply(component));
        if (!hooks.activate().isEmpty()) {
            return new HookControlProcess(eventLoop, hookRunner, checker, fingerprints, config.resolveLoadTimeout());
        }
        AttachmentMarker marker = new AttachmentMarker(directory.getAttachmentMarker(component), markerWorker);
        SocketControlProcess process = new SocketControlProcess(
                eventLoop,
                new SocketControlProcess.Options(
                        directory.getModelDirectory(),
                        config.resolveLoadTimeout(),
                        config.keepsPreviousModelLoaded(),
                        new LeaseWatchdog(eventLoop, hookRunner),
                        readsMarker && marker.isSet(),
                        marker::setAttached),
                hookRunner,
                new FingerprintChecker(fingerprints, checker));
        if (config.hangTimeoutSeconds() != null) {
            process.setHangTimeout(Duration.ofSeconds(config.hangTimeoutSeconds()));
        }
        return process;
    }

    /** Each checker has its own thread, so that the read of one component's model does not delay another's revert. */
    private ModelChecker createChecker(InstalledModel installedModel) {
        Executor worker = environment.createWorker("model-checks");
        return (digest, onResult) -> BlockingCall.submit(
                worker,
                eventLoop,
                () -> models.verifyModel(digest)
                        || (installedModel.tryRestoreModel(digest) && models.verifyModel(digest)),
                onResult,
                failure -> {
                    LOG.warn("Cannot read model {}: {}", digest, failure.toString());
                    onResult.accept(false);
                });
    }
}
