package dev.koru.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    @Test
    void keepsSyncedDataAndKeepsTearsOrDropsTheRest() throws IOException {
        Set<Integer> sizes = new TreeSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
            disk.getRoot().replaceFile("log", new byte[] {1, 2});
            disk.getRoot().openFile("log").write(2, ByteBuffer.wrap(new byte[] {3, 4}));
            disk.losePower();

            byte[] content = disk.getRoot().readFile("log").orElseThrow();
            assertThat(content).startsWith(1, 2);
            sizes.add(content.length);
        }
        assertThat(sizes).containsExactly(2, 3, 4);
    }

    @Test
    void canLoseAFileWhoseDirectoryWasNotSynced() throws IOException {
        Set<Boolean> outcomes = new TreeSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
            disk.getRoot().openFile("log").sync();
            disk.losePower();
            outcomes.add(disk.getRoot().exists("log"));
        }
        assertThat(outcomes).containsExactly(false, true);
    }

    @Test
    void replacesAFileAtomicallyWheneverThePowerFails() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
            disk.getRoot().replaceFile("state", new byte[] {1, 1});
            disk.losePowerAfter(seed % 5);
            assertThatThrownBy(() -> disk.getRoot().replaceFile("state", new byte[] {2, 2}))
                    .hasMessage("simulated power loss");
            disk.losePower();

            assertThat(disk.getRoot().readFile("state").orElseThrow()).isIn(new byte[] {1, 1}, new byte[] {2, 2});
        }
    }

    @Test
    void allowsOnlyOverwritesOnAFullDisk() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
        disk.setFreeBytes(4);
        DiskFile file = disk.getRoot().openFile("log");
        file.write(0, ByteBuffer.allocate(4));
        file.write(0, ByteBuffer.allocate(4));

        assertThatThrownBy(() -> file.write(4, ByteBuffer.allocate(1))).hasMessage("No space left on device");
    }
}
