package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.ExitCodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code cluster} commands against server processes. */
class ClusterCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void addsAndRemovesASiteCache() {
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=[fd00::5]:7400", 0)
                        .output())
                .contains("[fd00::5]:7400");
        cluster.runCommand("cluster settings --site-cache bonn-tote=10.1.0.5", ExitCodes.INVALID_INPUT);
        cluster.runCommand("cluster settings --site-cache nobody=10.1.0.5:7400", ExitCodes.NOT_FOUND);
        assertThat(cluster.runCommand("cluster settings --site-cache bonn-tote=", 0)
                        .output())
                .contains("site_caches: []");
    }

    @Test
    void changesOneSettingAndNeverOverwritesABackup() {
        assertThat(cluster.runCommand("cluster settings --report-retention-days 45", 0)
                        .output())
                .contains("report_retention_days: 45", "grant_ttl_millis: 1000");
        cluster.runCommand("cluster backup ./backup.bin", 0);
        assertThat(cluster.resolvePath("backup.bin")).isNotEmptyFile();
        cluster.runCommand("cluster backup ./backup.bin", ExitCodes.INVALID_INPUT);
    }
}
