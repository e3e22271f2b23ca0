DROP FUNCTION IF EXISTS cleave.plans_own_code;
