package dev.koru.netty;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Copies each frame into its own array as it arrives, and passes that on as a {@code ByteString}. Netty's decoder and the
 * parser would copy a model's chunk three times. It allocates the announced length at once, so only clients use it.
 */
final class ArrayFrameDecoder extends SimpleChannelInboundHandler<ByteBuf> {
    private final int maxFrameBytes;
    private long frameBytes;

    /** Those of the length while {@link #frame} is null, and then those of the frame. */
    private int receivedBytes;

    private byte @Nullable [] frame;

    ArrayFrameDecoder(int maxFrameBytes) {
        super(ByteBuf.class);
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (input.isReadable()) {
            if (frame == null) {
                readLength(input);
            }
            if (frame != null) {
                int byteCount = Math.min(input.readableBytes(), frame.length - receivedBytes);
                input.readBytes(frame, receivedBytes, byteCount);
                receivedBytes += byteCount;
                if (receivedBytes == frame.length) {
                    byte[] completeFrame = frame;
                    frame = null;
                    frameBytes = 0;
                    receivedBytes = 0;
                    context.fireChannelRead(UnsafeByteOperations.unsafeWrap(completeFrame));
                }
            }
        }
    }

    private void readLength(ByteBuf input) {
        for (; receivedBytes < Integer.BYTES && input.isReadable(); receivedBytes++) {
            frameBytes = (frameBytes << Byte.SIZE) | input.readUnsignedByte();
        }
        if (receivedBytes == Integer.BYTES) {
            if (frameBytes > maxFrameBytes) {
                throw new TooLongFrameException(
                        "a frame has " + frameBytes + " bytes, expected at most " + maxFrameBytes);
            }
            frame = new byte[(int) frameBytes];
            receivedBytes = 0;
        }
    }
}
