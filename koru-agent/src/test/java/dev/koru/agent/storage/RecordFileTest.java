package dev.koru.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RecordFileTest {
    private static final String NAME = "records";

    @Property(seed = "1", tries = 500)
    void flippedBitLosesNoRecord(@ForAll @IntRange(max = 9999) int position, @ForAll @IntRange(max = 7) int bitIndex)
            throws IOException {
        Disk disk = createDisk();
        List<SpoolRecord> records = LongStream.rangeClosed(1, 20)
                .mapToObj(value ->
                        SpoolRecord.newBuilder().setDurationMillis(7L << value).build())
                .toList();
        new RecordFile(disk, NAME).replaceRecords(records);
        byte[] content = disk.readFile(NAME).orElseThrow();
        content[position % content.length] ^= (byte) (1 << bitIndex);
        disk.replaceFile(NAME, content);
        assertThat(new RecordFile(disk, NAME).readRecords().orElseThrow().records())
                .isEqualTo(records.stream().map(SpoolRecord::toByteString).toList());
    }

    @Property(seed = "2")
    void arbitraryBytesContainNoRecord(@ForAll byte[] content) throws IOException {
        Disk disk = createDisk();
        disk.replaceFile(NAME, content);
        assertThat(new RecordFile(disk, NAME).readRecords().orElseThrow().records())
                .isEmpty();
    }

    @Test
    void refusesAnotherFormatVersion() throws IOException {
        Disk disk = createDisk();
        disk.replaceFile(NAME, new byte[] {'K', 'O', 'R', 'U', 0, 0, 0, 2});
        assertThatThrownBy(new RecordFile(disk, NAME)::readRecords)
                .hasMessageContaining("format version 2, expected 1");
    }

    private static Disk createDisk() {
        return new SimulatedDisk(new SplittableRandom(0)).getRoot();
    }
}
