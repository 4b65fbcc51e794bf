package dev.koru.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrayFrameDecoderTest {
    private static final int MAX_FRAME_BYTES = 300;

    private final EmbeddedChannel channel = new EmbeddedChannel(new ArrayFrameDecoder(MAX_FRAME_BYTES));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 100, 1000})
    void decodesFramesThatArriveInPiecesOfAnySize(int pieceBytes) {
        List<ByteString> frames = Stream.of("first", "", "x".repeat(MAX_FRAME_BYTES), "y", "")
                .map(ByteString::copyFromUtf8)
                .toList();
        ByteBuf stream = Unpooled.buffer();
        frames.forEach(frame -> stream.writeInt(frame.size()).writeBytes(frame.toByteArray()));

        while (stream.isReadable()) {
            channel.writeInbound(stream.readRetainedSlice(Math.min(pieceBytes, stream.readableBytes())));
        }

        assertThat(channel.inboundMessages()).containsExactlyElementsOf(frames);
        assertThat(stream.refCnt()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {MAX_FRAME_BYTES + 1, Integer.MAX_VALUE, -1})
    void refusesALongerFrame(int frameBytes) {
        assertThatThrownBy(() -> channel.writeInbound(Unpooled.buffer().writeInt(frameBytes)))
                .isInstanceOf(TooLongFrameException.class);
    }
}
