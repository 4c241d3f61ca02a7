from dataclasses import replace
from math import inf

import numpy as np
import pytest

from sheafmesh.mesh.identity import Authority
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.privacy import (
    PARAMETERS,
    PrivacyAccount,
    add_noise,
    compute_budget,
    compute_present_fraction,
    discount_weight,
)

CODEC = FactorCodec(((64, 257), (64, 65), (1, 64)))
BASIS = CODEC.derive_basis(b"", 0, 700)


def spend_budget(account, sample_count, basis=BASIS, round_count=2000, trained_fraction=1.0, spending_fraction=None):
    """Return the SNR of each contribution in `round_count` rounds."""
    snrs, update = [], EncoderUpdate(np.zeros(1, np.float32), sample_count, trained_fraction=trained_fraction)
    while len(snrs) < round_count and (snr := account.compute_snr(update, basis, spending_fraction)):
        account.charge_contribution(snr, basis)
        snrs.append(snr)
    return snrs


@pytest.mark.parametrize("sample_count", [0, 1, 2, 5, 20])
def test_a_holder_with_few_samples_never_contributes(sample_count):
    assert not spend_budget(PrivacyAccount(), sample_count)


@pytest.mark.parametrize("sample_count", [30, 100, 300])
def test_the_snr_of_all_contributions_sums_to_at_most_the_budget(sample_count):
    snrs = spend_budget(PrivacyAccount(), sample_count)
    assert 0.5 * compute_budget(sample_count) < sum(snrs) <= compute_budget(sample_count)
    assert snrs == sorted(snrs, reverse=True)
    assert PARAMETERS.min_charge <= snrs[-1] <= snrs[0] <= PARAMETERS.max_snr


@pytest.mark.parametrize("sample_count", [21, 24, 36, 60, 300])
def test_faster_spending_stays_within_the_budget_and_needs_as_many_samples(sample_count):
    usual, fast = (spend_budget(PrivacyAccount(), sample_count, spending_fraction=value) for value in (None, 0.6))
    assert fast[0] == pytest.approx(min(0.6 * compute_budget(sample_count), PARAMETERS.max_snr))
    assert len(fast) <= len(usual)
    assert sum(fast) <= compute_budget(sample_count)


def test_a_new_account_reserves_at_most_its_budget():
    account = PrivacyAccount()
    account.compute_snr(EncoderUpdate(np.zeros(1, np.float32), 30), BASIS, spending_fraction=0.6)
    assert account.reserve_exposure() == pytest.approx(compute_budget(30))


def test_samples_that_arrive_one_by_one_earn_a_third_of_the_budget_of_all_at_once():
    account = PrivacyAccount()
    total = sum(sum(spend_budget(account, sample_count)) for sample_count in range(1, 101))
    assert 0.25 * compute_budget(100) < total <= 0.35 * compute_budget(100)


def test_samples_that_do_not_train_earn_no_budget():
    assert not spend_budget(PrivacyAccount(), 1000, trained_fraction=0.01)


def test_a_holder_with_many_samples_contributes_for_ever():
    assert spend_budget(PrivacyAccount(1e12), PARAMETERS.unlimited_sample_count) == [PARAMETERS.max_snr] * 2000


def test_factors_of_higher_rank_cost_more():
    basis = CODEC.derive_basis(b"", 0, 2800)
    released_row_count = basis.shape.ranks[0] * sum(spend_budget(PrivacyAccount(), 100, basis))
    assert basis.shape.ranks[0] > 3 * PARAMETERS.reference_row_count
    assert spend_budget(PrivacyAccount(), 30, basis)
    assert released_row_count <= PARAMETERS.reference_row_count * compute_budget(100)


def test_every_side_of_every_matrix_gets_noise_at_the_snr():
    rng = np.random.default_rng(0)
    factor = rng.standard_normal(BASIS.shape.value_count, np.float32)
    sides = [side for part in CODEC.split_factor(factor, BASIS.shape) for side in part]
    for index, side in enumerate(sides):
        side *= 10.0**-index
    noises = [add_noise(factor, 0.25, CODEC, BASIS, rng) - factor for _ in range(50)]
    mean_squares = [side for part in CODEC.split_factor(np.square(noises).mean(axis=0), BASIS.shape) for side in part]
    snrs = [np.square(side).mean() / mean_square.mean() for side, mean_square in zip(sides, mean_squares, strict=True)]
    assert snrs == pytest.approx([0.25] * 5, rel=0.1)
    assert np.array_equal(add_noise(factor, inf, CODEC, BASIS, rng), factor)


def test_a_noisier_update_counts_less():
    update = EncoderUpdate(np.zeros(1, np.float32), 50, 0.8)
    assert 0 < discount_weight(update, 0.1).reliability < discount_weight(update, 2).reliability < 0.8
    assert discount_weight(update, inf).reliability == 0.8
    assert 0 < compute_present_fraction(0.1) < compute_present_fraction(2) < compute_present_fraction(inf) == 1


def test_the_noise_seed_depends_on_the_secret_key_and_on_the_boot_id():
    identity = Authority(bytes(32)).issue_identity("a", bytes(range(32)))
    identities = identity, replace(identity, secret_key=bytes(32))
    assert len({item.derive_secret_seed(boot_id) for item in identities for boot_id in (bytes(8), b"12345678")}) == 4
