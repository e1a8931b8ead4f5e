"""A cluster of real processes that can be broken, clients that record what they see, and a checker."""
