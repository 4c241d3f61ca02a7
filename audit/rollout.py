"""The schedule of `python -m audit rollout`: a rollout on recordings meets a partition, a wipe and two restores."""

import time

from audit.changes import ChangeSchedule

# In rounds from the fleet's first agreement.
BACKUP_ROUND, INSTALLATION_ROUND, WIPE_ROUND, HEAL_ROUND, LAST_ROUND = 3, 45, 64, 76, 150
RESTORE_ROUNDS = (70, 115)
CUT_OFF_NODE_COUNT = 3


class RolloutSchedule(ChangeSchedule):
    def apply_faults(self) -> None:
        fleet, node_ids = self._fleet, list(self._fleet.targets)
        cut_off_ids = set(node_ids[-CUT_OFF_NODE_COUNT:])
        wiped_id, *restored_ids = self._generator.sample(node_ids[:-CUT_OFF_NODE_COUNT], 1 + len(RESTORE_ROUNDS))
        self._wait_for_agreement("boot")
        start_time = time.time()

        def wait_for_round(round_number: int) -> None:
            self._sleep_rounds(max(0, round_number - (time.time() - start_time) / fleet.round_seconds))

        wait_for_round(BACKUP_ROUND)
        backups = [self._back_up_node(node_id, "backup") for node_id in restored_ids]
        wait_for_round(INSTALLATION_ROUND)
        for index, node_id in enumerate(node_ids):
            if index == len(node_ids) // 2:
                self._block_links("partition", *(link for link in fleet.links if len(cut_off_ids & set(link)) == 1))
            self._install_definition(node_id, {"seed": fleet.definition["seed"] + 1}, wait_rounds=0)
        wait_for_round(WIPE_ROUND)
        self._restart_on_other_disk(wiped_id)
        wait_for_round(RESTORE_ROUNDS[0])
        self._restart_on_other_disk(restored_ids[0], *backups[0])
        wait_for_round(HEAL_ROUND)
        self._block_links("heal")
        self._wait_for_agreement("rollout")
        wait_for_round(RESTORE_ROUNDS[1])
        self._restart_on_other_disk(restored_ids[1], *backups[1])
        wait_for_round(LAST_ROUND)
