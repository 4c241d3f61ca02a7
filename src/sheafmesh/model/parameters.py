"""The constants of local training. journal/learning-core.md has the measurements."""

from dataclasses import dataclass

MEBIBYTE = 2**20


@dataclass(frozen=True)
class WorkLimits:
    """How an encoder's measured cost becomes row counts. Shares of a round are in units of `round_seconds`."""

    # The speed of one core, for sizing and for the simulator. A real node stops at the deadlines below instead.
    nominal_flops_per_second: float = 5e10
    # An embedded GPU's speed over that core's, and its memory for activations over `chunk_activation_bytes`.
    device_speed_ratio: float = 40.0
    device_memory_ratio: float = 32.0
    # The round's job waits this long for the local steps, and refreshes embeddings until the second deadline.
    step_deadline_rounds: float = 0.15
    embedding_deadline_rounds: float = 0.3
    # After this time, a job postpones the fits of other models that can wait (journal/busy-node.md).
    optional_fit_deadline_rounds: float = 0.5
    # LOCAL and each frozen model take this part of a job for their steps, and for their passes, if passes are slow.
    other_model_rounds: float = 0.1
    # A node without embeddings has no head to serve, so its first pass may take this long.
    first_embedding_deadline_rounds: float = 30.0
    # A pass continues beyond its deadline while the rows that it has only corrected leave a mean squared error of
    # over this fraction of the embeddings' variance. With 0.01, a score fell by 4.5 points (journal/late-jobs.md).
    max_embedding_error: float = 0.003
    # A step has as many rows as a forward pass of `step_flops` covers, within `step_row_range`. If the steps would
    # then miss their deadline, it has fewer, down to `min_step_rows`. Pretrained layers take small steps, and
    # gain from more of them on fewer rows (journal/fine-tuning.md).
    step_flops: float = 8e7
    step_row_range: tuple[int, int] = (128, 512)
    min_step_rows: int = 32
    # A costly encoder memorises a small set that it sees whole, so the range then starts at this part of the rows.
    # That does not apply to the plain MLPs of a full cohort, which lose 2 points by it (journal/folding.md).
    min_steps_per_epoch: int = 5
    min_fine_tuning_rows: int = 12
    # A head is fitted on as many of the newest rows as a forward pass of `head_flops` covers, within the range.
    head_flops: float = 2e8
    head_row_range: tuple[int, int] = (1_024, 4_096)
    # If fewer of those rows have a sensor, the heads for that sensor take older rows too.
    sensor_head_rows: int = 768
    # A longer pass is split into chunks. A chunk's activations are the sum of all its intermediate results.
    chunk_activation_bytes: int = 96 * MEBIBYTE
    chunk_flops: float = 2e10
    # From this size on, the C library maps a weight vector, so that releasing it returns the memory.
    large_parameter_count: int = 2**22
    # Per sensor. The outputs of frozen layers for further rows are computed on each use.
    frozen_feature_bytes: int = 256 * MEBIBYTE
    # Per sensor that takes steps. More readings are normalised on each use, and each step then loads only a few.
    normalized_reading_bytes: int = 48 * MEBIBYTE
    # A row on which an encoder failed is left out of training for this long.
    failure_retry_rounds: int = 32


@dataclass(frozen=True)
class StepParameters:
    """The local optimizer and its objective."""

    # At `reference_row_count` rows. The count follows the root of the rows, up to `max_row_ratio` times as many.
    step_count: int = 10
    reference_row_count: int = 100
    max_row_ratio: int = 4
    min_step_count: int = 4
    step_norm: float = 0.6
    # The factor on that norm for a plain MLP in a full cohort, whose mean cancels what each member overfits. The delta
    # is divided by it. Small fleets and their CNNs lose with longer steps (journal/cohort-rule.md).
    cohort_step_factor: float = 2.15
    # Their momentum, and the strength with which their hidden layers' inputs are whitened if the reading has few
    # values. Whitening gains 0.6 points on positions, and loses 0.2 on noisy grids (journal/folding.md).
    cohort_momentum: float = 0.85
    whitening: float = 0.08
    # The fraction of the steps' total movement that an update proposes. It keeps a delta's norm near 1.3.
    delta_scale: float = 0.63
    momentum: float = 0.7
    second_moment_decay: float = 0.95
    spectrum_exponent: float = 0.3
    # These fractions of the columns' mean square and of the largest squared singular value bound the gain on noise.
    column_damping: float = 0.0025
    spectrum_damping: float = 0.001
    fusion_learning_rate: float = 0.05
    fusion_decay: float = 0.004
    sensor_dropout: float = 0.4
    pixel_noise: float = 0.5
    alignment_weight: float = 0.02
    # The heads' penalty over the variance of the unit embeddings, which counts as at least the minimum.
    relative_ridge: float = 0.8
    # Embeddings that explain nothing yet shrink far below the minimum, so a larger one can stall their training.
    min_embedding_variance: float = 0.0003


@dataclass(frozen=True)
class SectionParameters:
    """The encoder section and the restriction maps of harmonics (`harmonics.py`)."""

    harmonic_count: int = 7
    reflection_sharpness: float = 4.0
    # Of a fit of a few coefficients, over the trace of its normal matrix.
    relative_damping: float = 0.001
    # The section's head over the targets' root mean square. Its coordinates then have a norm of 1 / gain.
    gain: float = 1.6
    # Sites whose heads have nothing in common contest the section's coordinates. 0.5 harms them, and gains no more.
    loss_weight: float = 0.2


@dataclass(frozen=True)
class ScaleParameters:
    """The units in which the flat vector holds a module's tensors (`layout.py`)."""

    # The optimizers suit matrices whose rows have a root mean square norm in this range. Others are rescaled into it.
    row_norm_range: tuple[float, float] = (0.4, 1.5)
    # The unit of a pretrained tensor's change, relative to its row norm.
    fine_tuning_scale: float = 1 / 256
    # That of a CNN. A small MLP overfits with it (journal/fine-tuning.md).
    cnn_fine_tuning_scale: float = 1 / 64
    # The stored state of a module moves by this many e-folds for each unit. It is part of the stored format. With 4,
    # small activations took 15 entries in place of 12; with 16, noise cost 3 points (journal/module-state.md).
    state_gain: float = 8.0
    # The part of the way to its batch's statistics that a local step covers. It is PyTorch's default momentum.
    statistics_rate: float = 0.1
    # The distance, in deviations and log variances, at which a node pulls running statistics hardest, once the log
    # has this many entries. Until then, a distant node is more likely right than the log's initial values.
    statistics_distance: float = 1.5
    settling_entry_count: int = 24


LIMITS = WorkLimits()
STEPS = StepParameters()
SECTIONS = SectionParameters()
SCALES = ScaleParameters()
