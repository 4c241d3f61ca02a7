// The colour modes of the report's map.

function createColorModes(city) {
  const getSyncState = (index) => (city.frame.states[index] & NODE_STATE.OUT_OF_SYNC ? "out of sync" : "in sync");
  return {
    "test score": createRampMode(SCORE_COLORS, 40, 100, (index) => city.frame.scores[index]?.[0]),
    "status score": createRampMode(SCORE_COLORS, 40, 100, (index) => city.getStatusScore(index)),
    "gain over local": createRampMode(GAIN_COLORS, -30, 30, (index) => city.getGain(index)),
    sensors: createCategoryMode(city.sensors, (index) => city.sensors[index]),
    tasks: createCategoryMode(city.tasks, (index) => city.tasks[index]),
    "sync state": createCategoryMode(["in sync", "out of sync"], getSyncState),
  };
}
