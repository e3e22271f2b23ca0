DROP FUNCTION IF EXISTS cleave.require_marks;
