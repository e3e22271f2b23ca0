DROP FUNCTION IF EXISTS cleave.disturbed_since, cleave.require_undisturbed;
