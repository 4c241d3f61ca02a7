from sheafmesh.model import trainer
from sheafmesh.sync.log import engine
from tests.sync.log.support import create_line, run_round


def test_holders_take_fewer_local_steps_once_their_log_is_long(monkeypatch):
    step_counts, train_encoders = [], trainer.Trainer._train_encoders

    def record_step_count(instance, encoders, fusion, samples, step_count):
        step_counts.append(step_count)
        return train_encoders(instance, encoders, fusion, samples, step_count)

    monkeypatch.setattr(trainer.Trainer, "_train_encoders", record_step_count)
    monkeypatch.setattr(engine, "REFINING_INDEX", 5)
    run_round(create_line(["camera"] * 2), 10)
    assert step_counts[:4] == [trainer.LOCAL_STEP_COUNT] * 4
    assert step_counts[-4:] == [trainer.REFINING_STEP_COUNT] * 4
