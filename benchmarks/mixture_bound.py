"""Run fault-free fleets, and count the nodes that end further below their best model than docs/guarantees.md allows.

    python benchmarks/mixture_bound.py --first-seed 150000 --seed-count 200

Each fleet runs twice: in the mesh, under the checkers of the five promises, and with every node training alone.
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import logging
import multiprocessing

import numpy as np

from sheafmesh.mixture.stacking import compute_loss_bound
from sheafmesh.model.validation import ALL_SENSORS
from sheafmesh.testbed.scoring import score_model
from sheafmesh.testbed.simulator.long_search import draw_control_schedule, run_schedule
from sheafmesh.testbed.simulator.seed_search import create_parser

ALONE_OVERRIDES = ("encoder.sync=none", "sheaf.mode=off")


def score_nodes(seed, overrides):
    """Return the run's result, and by node the served score, the best of its models' and the independent rows."""
    nodes = {}

    def score_hosts(simulation):
        for index, host in simulation.hosts.items():
            if host.node and host.node.served:
                samples = simulation.deployment.samples.get_evaluation(host.config, 0).render_test_samples()
                fitted = host.node._committed_result.get_candidates()
                models = host.node.served.model, *(item.model for item in (fitted.current, *fitted.frozen.values()))
                served, *others = (score_model(host.config, model, samples).points for model in models)
                rows = [item[ALL_SENSORS] for item in fitted.current.residuals.values()]
                nodes[index] = served, max(others), np.mean([len(item.numbers) * item.independence for item in rows])

    return run_schedule(draw_control_schedule(seed), overrides, score_hosts), nodes


def run_seed(seed):
    """Return the result in the mesh, and each node's loss with its bound."""
    (result, nodes), (_, alone) = (score_nodes(seed, overrides) for overrides in ((), ALONE_OVERRIDES))
    return result, [
        (max(best, *alone.get(index, (best,))[:1]) - served, compute_loss_bound(row_count))
        for index, (served, best, row_count) in nodes.items()
    ]


if __name__ == "__main__":
    arguments = create_parser(__doc__).parse_args()
    logging.disable(logging.CRITICAL)
    seeds, failed_count, losses = range(arguments.first_seed, arguments.first_seed + arguments.seed_count), 0, []
    with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
        for fleet_count, (result, seed_losses) in enumerate(pool.imap(run_seed, seeds), 1):
            failed_count, losses = failed_count + bool(result.failures), losses + seed_losses
            if result.failures:
                print(result.format_failures())
            print(
                f"{failed_count} of {fleet_count} fleets break a promise;",
                f"{sum(loss > bound for loss, bound in losses)} of {len(losses)} nodes exceed the bound;",
                f"the largest loss is {max(loss for loss, _ in losses):.1f} points",
                flush=True,
            )
