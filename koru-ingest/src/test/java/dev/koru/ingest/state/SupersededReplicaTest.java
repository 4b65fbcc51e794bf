package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class SupersededReplicaTest {
    private static final PartitionEntry CLOCK_ENTRY = PartitionEntry.newBuilder()
            .setFeatureLevel(FeatureLevels.THIRD)
            .setClockMillis(500)
            .build();

    @Test
    void onlyUnappliedEntriesWithABodyCountAsChanges() {
        PartitionStateMachine stateMachine =
                new PartitionStateMachine(new TestPartition(), new PartitionStateMachine.Listener() {});
        assertThat(stateMachine.isSupersededWithoutChanges()).isFalse();

        ByteString change = CLOCK_ENTRY.toBuilder()
                .setConfiguration(ByteString.copyFromUtf8("inventory"))
                .build()
                .toByteString();
        stateMachine.onSuperseded(List.of(CLOCK_ENTRY.toByteString(), change));
        assertThat(stateMachine.isSupersededWithoutChanges()).isFalse();

        stateMachine.onSuperseded(List.of(CLOCK_ENTRY.toByteString()));
        assertThat(stateMachine.isSupersededWithoutChanges()).isTrue();
    }
}
