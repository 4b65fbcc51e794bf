package dev.koru.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

    @Test
    void badSectorInALargeFileCostsOnlyItsRecords() throws IOException {
        Disk disk = createDisk();
        List<SpoolRecord> records = LongStream.rangeClosed(1, 3000)
                .mapToObj(value -> SpoolRecord.newBuilder()
                        .setDurationMillis(value)
                        .setClockId("c".repeat(1000))
                        .build())
                .toList();
        new RecordFile(disk, NAME).replaceRecords(records);
        DiskFile file = disk.openFile(NAME);
        DiskFile failingFile = (DiskFile) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DiskFile.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("read")
                            && (long) arguments[0] <= 2_000_000
                            && (long) arguments[0] + ((ByteBuffer) arguments[1]).remaining() > 2_000_000) {
                        throw new IOException("bad sector");
                    }
                    return method.invoke(file, arguments);
                });
        List<ByteString> readRecords = new ArrayList<>();

        assertThat(new RecordParser(failingFile).parseRecords(readRecords::add).readError())
                .isTrue();
        assertThat(readRecords).hasSizeBetween(2994, 2996).doesNotHaveDuplicates();
        assertThat(Set.copyOf(records.stream().map(SpoolRecord::toByteString).toList())
                        .containsAll(readRecords))
                .isTrue();
    }

    private static Disk createDisk() {
        return new SimulatedDisk(new SplittableRandom(0)).getRoot();
    }
}
