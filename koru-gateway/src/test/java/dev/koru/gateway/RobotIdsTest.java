package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RobotIdsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 1022, 1023, 1024})
    void findsEachNameAndNoOther(int robotCount) {
        List<String> names =
                IntStream.range(0, robotCount).mapToObj(id -> "robot-" + id).toList();
        RobotIds ids = new RobotIds(names);

        assertThat(names.stream().mapToInt(ids::findId).toArray())
                .isEqualTo(IntStream.range(0, robotCount).toArray());
        assertThat(ids.findId("robot-" + robotCount)).isEqualTo(RobotIds.ABSENT);
    }

    @Test
    void distinguishesNamesWithOneHashCode() {
        assertThat(new RobotIds(List.of("Aa", "BB")).findId("BB")).isEqualTo(1);
        assertThat(new RobotIds(List.of("Aa")).findId("BB")).isEqualTo(RobotIds.ABSENT);
    }
}
