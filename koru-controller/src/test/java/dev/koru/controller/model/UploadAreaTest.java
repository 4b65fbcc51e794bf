package dev.koru.controller.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UploadAreaTest {
    @Test
    void startSurvivesAFailingDiskAndLaterUploadsIgnoreLeftovers() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        ModelStore store = Controller.openModelStore(disk.getRoot());
        byte[] content = ControllerCluster.createContent("v1");
        ModelManifest model = ModelManifest.newBuilder()
                .setDigest(ControllerCluster.getDigest("v1"))
                .setSizeBytes(content.length)
                .build();
        new UploadArea(disk.getRoot(), store).beginUpload(model).appendChunk(new byte[10]);

        disk.setErrorProbability(1);
        UploadArea area = new UploadArea(disk.getRoot(), store);
        disk.setErrorProbability(0);

        UploadArea.Upload upload = area.beginUpload(model);
        upload.appendChunk(content);
        upload.moveToStore();
        assertThat(store.contains(model.getDigest())).isTrue();
    }
}
