# 1,000 members with 333 liars

## Problem

On the 60 machines of the reference network, `scale-thousand-liars` served 4 to 9%, and the last proof took 25 to 32 s against the promised 10.
