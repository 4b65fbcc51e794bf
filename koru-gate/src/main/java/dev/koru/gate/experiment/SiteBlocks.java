package dev.koru.gate.experiment;

import dev.koru.gate.design.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** Cuts cohorts into the blocks of a {@link Draw}, within their sites where possible. */
final class SiteBlocks {
    private SiteBlocks() {}

    /** Returns the cohorts of each site, in the order of {@code cohorts}. */
    static Collection<List<Integer>> groupBySite(Layout layout, int[] cohorts) {
        return Arrays.stream(cohorts)
                .boxed()
                .collect(Collectors.groupingBy(layout::getSite, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    /** Returns exactly {@code blockCount} blocks of two or three. There must be from two to three {@code cohorts} for each. */
    static List<List<Integer>> cutPairs(Layout layout, int[] cohorts, int blockCount) {
        int tripleCount = cohorts.length - 2 * blockCount;
        List<List<Integer>> sites = List.copyOf(groupBySite(layout, cohorts));
        int[] siteTripleCounts = new int[sites.size()];
        // One triple takes up the odd cohort of a site, and two replace three of its pairs.
        for (int site = 0; site < sites.size() && tripleCount > 0; site++) {
            siteTripleCounts[site] =
                    sites.get(site).size() > 1 ? sites.get(site).size() % 2 : 0;
            tripleCount -= siteTripleCounts[site];
        }
        for (int site = 0; site < sites.size(); site++) {
            while (tripleCount >= 2
                    && 3 * (siteTripleCounts[site] + 2) <= sites.get(site).size()) {
                siteTripleCounts[site] += 2;
                tripleCount -= 2;
            }
        }
        List<List<Integer>> blocks = new ArrayList<>();
        List<Integer> remaining = new ArrayList<>();
        for (int site = 0; site < sites.size(); site++) {
            List<Integer> members = sites.get(site);
            int pairedCount = (members.size() - 3 * siteTripleCounts[site]) / 2 * 2;
            // The other triples span sites, and are cut from the first pairs.
            int releasedCount = Math.min(pairedCount, Math.max(0, 3 * tripleCount - remaining.size() + 1) / 2 * 2);
            int endIndex = 3 * siteTripleCounts[site] + pairedCount - releasedCount;
            addBlocks(blocks, members.subList(0, endIndex), siteTripleCounts[site]);
            remaining.addAll(members.subList(endIndex, members.size()));
        }
        addBlocks(blocks, remaining, tripleCount);
        return blocks;
    }

    /** Cuts {@code members} into {@code tripleCount} triples, and then pairs. */
    private static void addBlocks(List<List<Integer>> blocks, List<Integer> members, int tripleCount) {
        int startIndex = 0;
        while (startIndex < members.size()) {
            int endIndex = startIndex + (startIndex < 3 * tripleCount ? 3 : 2);
            blocks.add(members.subList(startIndex, endIndex));
            startIndex = endIndex;
        }
    }
}
