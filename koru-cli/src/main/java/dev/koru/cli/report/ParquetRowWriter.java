package dev.koru.cli.report;

import com.github.luben.zstd.Zstd;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.ParquetConfiguration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Writes a Parquet file with parquet-java, holding one row group in memory. The library's default configuration, file and
 * codecs need Hadoop, so this class supplies its own. The overloads with Hadoop's configuration are never called.
 */
final class ParquetRowWriter<T> implements RowWriter<T> {
    private static final long ROW_GROUP_BYTES = 32 << 20;

    /** Readers skip and parallelize by row group, and reports compress to a few bytes. */
    private static final int ROW_GROUP_ROW_COUNT = 1 << 20;

    private final ParquetWriter<T> writer;

    private ParquetRowWriter(ParquetWriter<T> writer) {
        this.writer = writer;
    }

    static <T> RowWriter<T> openWriter(OutputStream stream, List<ParquetField<T, ?>> fields) throws IOException {
        return new ParquetRowWriter<>(new Builder<>(new StreamFile(stream), fields)
                .withConf(new PlainParquetConfiguration())
                .withCodecFactory(new ZstdCodec())
                .withCompressionCodec(CompressionCodecName.ZSTD)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .withRowGroupRowCountLimit(ROW_GROUP_ROW_COUNT)
                .build());
    }

    @Override
    public void writeRows(List<T> rows) throws IOException {
        for (T row : rows) {
            writer.write(row);
        }
    }

    @Override
    public void finishFile() throws IOException {
        writer.close();
    }

    private static final class Builder<T> extends ParquetWriter.Builder<T, Builder<T>> {
        private final List<ParquetField<T, ?>> fields;

        Builder(OutputFile file, List<ParquetField<T, ?>> fields) {
            super(file);
            this.fields = fields;
        }

        @Override
        protected Builder<T> self() {
            return this;
        }

        @Override
        protected WriteSupport<T> getWriteSupport(ParquetConfiguration configuration) {
            return new FieldWriter<>(fields);
        }

        @Override
        @SuppressWarnings("deprecation")
        protected WriteSupport<T> getWriteSupport(Configuration configuration) {
            return new FieldWriter<>(fields);
        }
    }

    private static final class FieldWriter<T> extends WriteSupport<T> {
        private final List<ParquetField<T, ?>> fields;
        private @Nullable RecordConsumer consumer;

        FieldWriter(List<ParquetField<T, ?>> fields) {
            this.fields = fields;
        }

        @Override
        public WriteContext init(ParquetConfiguration configuration) {
            return createContext();
        }

        @Override
        @SuppressWarnings("deprecation")
        public WriteContext init(Configuration configuration) {
            return createContext();
        }

        @Override
        public void prepareForWrite(RecordConsumer recordConsumer) {
            consumer = recordConsumer;
        }

        @Override
        public void write(T row) {
            RecordConsumer target = Objects.requireNonNull(consumer);
            target.startMessage();
            ParquetField.writeFields(target, fields, row);
            target.endMessage();
        }

        private WriteContext createContext() {
            return new WriteContext(new MessageType("koru", ParquetField.listTypes(fields)), Map.of());
        }
    }

    private static final class ZstdCodec
            implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
        @Override
        public BytesInputCompressor getCompressor(CompressionCodecName name) {
            return this;
        }

        @Override
        public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
            throw new UnsupportedOperationException("an export decompresses nothing");
        }

        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            ByteArrayOutputStream content = new ByteArrayOutputStream(Math.toIntExact(page.size()));
            page.writeAllTo(content);
            return BytesInput.from(Zstd.compress(content.toByteArray()));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public void release() {}
    }

    /** Presents a stream as a file. Closing it only flushes the stream. */
    private static final class StreamFile extends PositionOutputStream implements OutputFile {
        private final OutputStream stream;
        private long position;

        StreamFile(OutputStream stream) {
            this.stream = new BufferedOutputStream(stream, 1 << 16);
        }

        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return this;
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return this;
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void write(int value) throws IOException {
            stream.write(value);
            position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            stream.write(bytes, offset, length);
            position += length;
        }

        @Override
        public void flush() throws IOException {
            stream.flush();
        }

        @Override
        public void close() throws IOException {
            stream.flush();
        }
    }
}
