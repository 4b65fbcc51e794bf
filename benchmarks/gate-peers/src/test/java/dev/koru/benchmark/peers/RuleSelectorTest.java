package dev.koru.benchmark.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.benchmark.peers.RuleSelector.Choice;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleSelectorTest {
    private static Choice createChoice(long falseAlarmBits, double... losses) {
        return new Choice(
                Peer.MIXTURE_SPRT.listRules(1).get(0), 1, BitSet.valueOf(new long[] {falseAlarmBits}), losses);
    }

    @Test
    void combinesComplementaryRulesWithinTheBudget() {
        Choice overBudget = createChoice(0b11111, 0, 0);
        Choice fastOnFirstTrial = createChoice(0b011, 1, 9);
        Choice fastOnSecondTrial = createChoice(0b110, 9, 1);
        Choice balanced = createChoice(0b1000, 4, 4);
        List<Choice> choices = List.of(overBudget, fastOnFirstTrial, fastOnSecondTrial);

        assertThat(new RuleSelector(choices, 5).selectChoices())
                .containsExactlyInAnyOrder(fastOnFirstTrial, fastOnSecondTrial);
        assertThat(new RuleSelector(List.of(overBudget, fastOnFirstTrial, balanced), 3).selectChoices())
                .containsExactly(balanced);
    }
}
