DROP FUNCTION IF EXISTS cleave.count_uses(text, boolean);
